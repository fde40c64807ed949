#include "history.h"

#include <fstream>
#include <map>

namespace spillway::bench {
namespace {

using pager::TraceRecord;
using Page = History::Page;
using Kind = History::Step::Kind;

constexpr uint64_t kBusyWithOneFaultIn = 20;

class Reader {
 public:
  void take(const TraceRecord& record) {
    now_ = record.microseconds;
    switch (record.kind) {
      case TraceRecord::Kind::kFirstTouch:
        bury(record);
        add(Kind::kUse, page_at(record.space, record.address));
        break;
      case TraceRecord::Kind::kFault:
        add(Kind::kUse, page_at(record.space, record.address));
        ++faults_by_thread_[record.thread];
        ++faults_;
        break;
      case TraceRecord::Kind::kEvicted:
        for (uint64_t i = 0; i < record.pages; ++i) {
          add(Kind::kRest, page_at(record.space, record.address + i * kPageSize));
        }
        break;
      case TraceRecord::Kind::kFreed:
        bury(record);
        break;
      case TraceRecord::Kind::kMovedFrom:
        moving_[record.space] = remove(record);
        break;
      case TraceRecord::Kind::kMovedTo:
        bury(record);
        for (const auto& [offset, page] : moving_[record.space]) {
          pages_[{record.space, record.address + offset}] = page;
        }
        break;
      case TraceRecord::Kind::kPagedIn:
        break;
    }
  }

  History finish() && {
    std::vector<uint32_t> next_use(history_.birthplaces.size(), History::kNever);
    for (size_t i = history_.steps.size(); i-- > 0;) {
      History::Step& step = history_.steps[i];
      step.next_use = next_use[step.page];
      if (step.kind == Kind::kUse) {
        next_use[step.page] = i;
      }
    }
    history_.busy_threads = std::ranges::count_if(faults_by_thread_, [&](const auto& thread) {
      return thread.second * kBusyWithOneFaultIn >= faults_;
    });
    return std::move(history_);
  }

 private:
  using Place = std::pair<uint32_t, uint64_t>;  // A space and an address.
  using PagesByOffset = std::vector<std::pair<uint64_t, Page>>;

  void add(Kind kind, Page page) { history_.steps.push_back({kind, page, now_}); }

  // Pages from before the pager attached are born when they are first heard of.
  Page page_at(uint32_t space, uint64_t address) {
    const auto [found, born] = pages_.try_emplace({space, address}, history_.birthplaces.size());
    if (born) {
      history_.birthplaces.push_back({address, space});
    }
    return found->second;
  }

  PagesByOffset remove(const TraceRecord& range) {
    const Place end{range.space, range.address + range.pages * kPageSize};
    PagesByOffset removed;
    for (auto next = pages_.lower_bound({range.space, range.address});
         next != pages_.end() && next->first < end; next = pages_.erase(next)) {
      removed.emplace_back(next->first.second - range.address, next->second);
    }
    return removed;
  }

  void bury(const TraceRecord& range) {
    for (const auto& [offset, page] : remove(range)) {
      add(Kind::kDeath, page);
    }
  }

  History history_;
  uint32_t now_ = 0;
  std::map<Place, Page> pages_;
  std::map<uint32_t, PagesByOffset> moving_;
  std::map<uint16_t, uint64_t> faults_by_thread_;
  uint64_t faults_ = 0;
};

}  // namespace

Status for_each_record(const Path& trace, const std::function<void(const TraceRecord&)>& visit) {
  std::ifstream file(trace, std::ios::binary);
  if (!file) {
    return errno_failure("open {}", trace.string());
  }
  for (TraceRecord record{}; file.read(reinterpret_cast<char*>(&record), sizeof(record));) {
    visit(record);
  }
  return {};
}

Result<History> History::read(const Path& trace) {
  Reader reader;
  TRY(for_each_record(trace, [&](const TraceRecord& record) { reader.take(record); }));
  return std::move(reader).finish();
}

}  // namespace spillway::bench
