// RocksDB with its files in memory, as the state store of a stream processor: each of six threads
// loads a database of profiles, then reads, rewrites and scans them by Zipf keys. Two more threads
// flush and compact.

#include <rocksdb/cache.h>
#include <rocksdb/db.h>
#include <rocksdb/env.h>
#include <rocksdb/filter_policy.h>
#include <rocksdb/table.h>

#include <cmath>
#include <cstdio>
#include <cstring>
#include <future>
#include <memory>
#include <random>
#include <string>
#include <vector>

namespace {

constexpr int kThreads = 6;
constexpr uint64_t kKeysAThread = 450'000;
constexpr uint64_t kRequestsAThread = 1'300'000;
constexpr int kScanLength = 20;

void check(const rocksdb::Status& status) {
  if (!status.ok()) {
    std::fprintf(stderr, "%s\n", status.ToString().c_str());
    std::_Exit(1);
  }
}

std::string key_of(uint64_t number) {
  return "profile:" + std::to_string(1'000'000'000 + number);
}

std::string new_profile(std::mt19937_64& random) {
  std::string value(8 * (25 + random() % 400), 0);
  for (size_t i = 0; i < value.size(); i += 8) {
    const uint64_t word = random();
    std::memcpy(&value[i], &word, 8);
  }
  return value;
}

uint64_t process(const rocksdb::Options& options, int partition, uint64_t seed, uint64_t percent) {
  rocksdb::DB* db = nullptr;
  check(rocksdb::DB::Open(options, "/state" + std::to_string(partition), &db));
  std::mt19937_64 random(seed * 100 + partition);
  const uint64_t keys = kKeysAThread / 100 * percent;
  rocksdb::WriteOptions unlogged;
  unlogged.disableWAL = true;
  for (uint64_t number = 0; number < keys + kScanLength; ++number) {
    check(db->Put(unlogged, key_of(number), new_profile(random)));
  }

  uint64_t digest = 0;
  const auto note = [&](std::string_view value) {
    digest = digest * 31 + std::hash<std::string_view>()(value);
  };
  std::string value;
  for (uint64_t request = 0; request < kRequestsAThread / 100 * percent; ++request) {
    const auto rank =
        static_cast<uint64_t>(std::pow(keys, std::generate_canonical<double, 53>(random)));
    const std::string key = key_of(rank * 2'654'435'761 % keys);
    if (request % 100 == 0) {
      const std::unique_ptr<rocksdb::Iterator> row(db->NewIterator({}));
      row->Seek(key);
      for (int i = 0; i < kScanLength && row->Valid(); ++i, row->Next()) {
        note(row->value().ToStringView());
      }
      check(row->status());
    } else if (request % 25 == 0) {
      check(db->Put(unlogged, key, new_profile(random)));
    } else {
      check(db->Get({}, key, &value));
      note(value);
    }
  }
  return digest;
}

}  // namespace

int main(int argc, char** argv) {
  const uint64_t seed = std::stoull(argv[1]);
  const uint64_t percent = argc > 2 ? std::stoull(argv[2]) : 100;
  rocksdb::BlockBasedTableOptions table;
  table.block_cache = rocksdb::NewLRUCache(256 << 20);
  table.filter_policy.reset(rocksdb::NewBloomFilterPolicy(10));
  rocksdb::Options options;
  options.env = rocksdb::NewMemEnv(rocksdb::Env::Default());
  options.create_if_missing = true;
  options.compression = rocksdb::kNoCompression;
  options.max_background_jobs = 2;
  options.table_factory.reset(rocksdb::NewBlockBasedTableFactory(table));

  std::vector<std::future<uint64_t>> partitions;
  for (int partition = 0; partition < kThreads; ++partition) {
    partitions.push_back(
        std::async(std::launch::async, process, options, partition, seed, percent));
  }
  uint64_t digest = 0;
  for (auto& partition : partitions) {
    digest = digest * 31 + partition.get();
  }
  std::printf("DIGEST %016lx\n", digest);
  std::fflush(stdout);
  std::_Exit(0);  // The databases are not closed, since nothing of them outlives the process.
}
