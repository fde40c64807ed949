// An NBD client sends well-formed requests with any fields, or any bytes at all, in any pieces. The
// store's contract must be kept, and until the first stray bytes every reply must match a model.

#include <set>

#include "nbd/connection.h"
#include "sim/world/machine.h"
#include "support.h"

namespace spillway::fuzz {
namespace {

using namespace nbd;

constexpr uint32_t kDeviceSize = (kMaxBatchPages + 2) * kPageSize + 100;
constexpr uint32_t kUsualSize = 3 * kPageSize;
constexpr int kMostSteps = 24;

// Completes batches late and in any order, and is easily full.
class Store final : public PageStore {
 public:
  bool page_out(std::span<const PageNumber> pages, const std::byte* data,
                Completion& done) override {
    return admit(pages, done, /*writing=*/true, [&](PageNumber page, size_t at) {
      pages_[page].assign(data + at, data + at + kPageSize);
    });
  }
  bool page_in(std::span<const PageNumber> pages, std::byte* data, Urgency /*urgency*/,
               Completion& done) override {
    return admit(pages, done, /*writing=*/false, [&](PageNumber page, size_t at) {
      std::memcpy(data + at, pages_.at(page).data(), kPageSize);
    });
  }
  void discard(PageNumber page) override {
    check_idle(page, /*writing=*/true);
    pages_.erase(page);
  }
  bool holds(PageNumber page) const override { return pages_.contains(page); }
  void for_each_page(const std::function<void(PageNumber)>& visit) const override {
    for (const auto& [page, contents] : pages_) {
      visit(page);
    }
  }

  bool complete_one(size_t which, bool lose = false) {
    if (batches_.empty()) {
      return false;
    }
    const auto chosen = batches_.begin() + static_cast<ptrdiff_t>(which % batches_.size());
    const Batch batch = std::move(*chosen);
    batches_.erase(chosen);
    batch.done->complete(lose && !batch.writing ? 1 : 0);
    return true;
  }

 private:
  static constexpr size_t kMostBatches = 3;

  struct Batch {
    std::vector<PageNumber> pages;
    Completion* done;
    bool writing;
  };

  void check_idle(PageNumber page, bool writing) const {
    CHECK(static_cast<uint32_t>(page) <= kDeviceSize / kPageSize);
    for (const Batch& batch : batches_) {
      CHECK((!writing && !batch.writing) || std::ranges::count(batch.pages, page) == 0);
    }
  }

  bool admit(std::span<const PageNumber> pages, Completion& done, bool writing, auto copy) {
    CHECK(!pages.empty() && pages.size() <= kMaxBatchPages);
    if (batches_.size() == kMostBatches) {
      return false;
    }
    for (size_t i = 0; i < pages.size(); ++i) {
      check_idle(pages[i], writing);
      copy(pages[i], i * kPageSize);
    }
    batches_.push_back({{pages.begin(), pages.end()}, &done, writing});
    return true;
  }

  std::map<PageNumber, std::vector<std::byte>> pages_;
  std::vector<Batch> batches_;
};

class Scene {
 public:
  explicit Scene(Input& input) : input_(input) {
    connection_.emplace(machine_, client_.open(), device_, [this] { connection_.reset(); });
    client_.say(encode(Big<uint32_t>(input_.one_in(8) ? input_.below(8) : kNoZeroes)));
    for (predictable_ = !input_.one_in(4); !predictable_ && input_.ConsumeBool();) {
      offer_option(Option{input_.mostly_below<uint32_t>(10)}, input_.text(16));
    }
    offer_option(Option::kExportName, "");
    run();
    predictable_ &= client_.is_open();
    client_.heard.clear();
  }

  void step() {
    if (const uint32_t choice = input_.below(16); choice < 10) {
      request();
    } else if (choice < 13) {
      run();
      const bool lose = input_.one_in(16);
      predictable_ &= !lose;
      store_.complete_one(input_.below(4), lose);
    } else if (choice == 13) {
      client_.most_at_once = input_.PickValueInArray<size_t>({SIZE_MAX, kPageSize + 1, 997});
      client_.deaf = input_.one_in(4);
    } else {
      predictable_ = false;
      choice == 14 ? client_.say(input_.text(64)) : client_.hang_up();
      run();
    }
  }

  void check_ending() {
    client_.deaf = false;
    do {
      run();
    } while (store_.complete_one(0));
    if (predictable_) {
      check_replies();
    }
    client_.hang_up();
    run();
    CHECK(!connection_);
  }

 private:
  void offer_option(Option option, const std::string& data) {
    client_.say(encode(OptionHeader{kOptionMagic, option, static_cast<uint32_t>(data.size())}));
    client_.say(data);
  }

  void request() {
    const uint32_t bound = input_.one_in(32) ? kDeviceSize + 2 : kUsualSize;
    const uint32_t grain = input_.ConsumeBool() ? kPageSize : 1;
    const uint64_t offset = input_.mostly_below<uint64_t>(bound) / grain * grain;
    const uint32_t length = input_.mostly_below<uint32_t>(bound) / grain * grain;
    const auto command = Command(input_.mostly_below<uint16_t>(7));
    const uint16_t flags = input_.one_in(8) ? input_.ConsumeIntegral<uint16_t>() : 0;
    const uint64_t cookie = expected_.size();
    client_.say(encode(RequestHeader{kRequestMagic, flags, command, cookie, offset, length}));
    const std::string data(command == Command::kWrite ? std::min(length, bound) : 0,
                           static_cast<char>(cookie + 1));
    client_.say(data);
    predictable_ &= flags == 0 && command != Command::kDisconnect &&
                    (command != Command::kWrite || data.size() == length);
    expected_.push_back(predict(command, offset, length, data));
  }

  // The data of the reply, or nothing for an error.
  std::optional<std::string> predict(Command command, uint64_t offset, uint32_t length,
                                     const std::string& data) {
    if (!predictable_ || offset > kDeviceSize || length > kDeviceSize - offset) {
      return std::nullopt;
    }
    model_.resize(std::max<size_t>(model_.size(), offset + length));
    switch (command) {
      case Command::kRead:
        return model_.substr(offset, length);
      case Command::kWrite:
        model_.replace(offset, length, data);
        return "";
      case Command::kTrim:
      case Command::kWriteZeroes:
        model_.replace(offset, length, length, '\0');
        return "";
      default:
        return command == Command::kFlush ? std::optional("") : std::nullopt;
    }
  }

  void check_replies() const {
    std::set<uint64_t> answered;
    for (std::string_view rest = client_.heard; !rest.empty();) {
      const auto reply = decode<SimpleReply>(rest);
      const std::optional<std::string>& data = expected_.at(reply.cookie);
      rest.remove_prefix(sizeof reply);
      CHECK(answered.insert(reply.cookie).second && (reply.error == 0) == data.has_value());
      CHECK(rest.starts_with(data.value_or("")));
      rest.remove_prefix(data ? data->size() : 0);
    }
    CHECK(answered.size() == expected_.size());
  }

  void run() {
    do {
      world_.run_for(1us);
    } while (client_.stir());
  }

  Input& input_;
  sim::World world_{0};
  sim::Machine machine_{world_, 0};
  Store store_;
  block::BlockDevice device_{machine_, store_, kDeviceSize, block::BlockDevice::Unwritten::kZeros};
  Peer client_;
  std::optional<Connection> connection_;

  bool predictable_ = true;
  std::string model_;
  std::vector<std::optional<std::string>> expected_;  // By cookie.
};

}  // namespace

void try_input(Input& input) {
  play<Scene>(input, kMostSteps);
}

}  // namespace spillway::fuzz
