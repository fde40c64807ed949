#pragma once

#include <gtest/gtest.h>

#include <algorithm>
#include <map>
#include <random>
#include <set>

#include "base/size.h"
#include "volume/page_store.h"

namespace spillway::block {

// Completes batches in any order, has a short queue, and holds its caller to PageStore's rules.
class ShuffledStore final : public PageStore {
 public:
  bool page_out(std::span<const PageNumber> pages, const std::byte* data,
                Completion& done) override {
    if (out_of_room || batches_.size() == kQueueLength) {
      return false;
    }
    for (const PageNumber page : pages) {
      EXPECT_FALSE(in_flight(page, /*writes_only=*/false));
    }
    batches_.push_back(
        {{pages.begin(), pages.end()}, {data, data + pages.size() * kPageSize}, nullptr, &done});
    return true;
  }

  bool page_in(std::span<const PageNumber> pages, std::byte* data, Urgency /*urgency*/,
               Completion& done) override {
    if (batches_.size() == kQueueLength) {
      return false;
    }
    for (const PageNumber page : pages) {
      EXPECT_FALSE(in_flight(page, /*writes_only=*/true));
    }
    batches_.push_back({{pages.begin(), pages.end()}, {}, data, &done});
    return true;
  }

  void discard(PageNumber page) override {
    EXPECT_FALSE(in_flight(page, /*writes_only=*/false));
    pages_.erase(page);
  }

  bool holds(PageNumber page) const override { return pages_.contains(page); }
  void for_each_page(const std::function<void(PageNumber)>& visit) const override {
    for (const auto& [page, contents] : pages_) {
      visit(page);
    }
  }

  bool complete_one() {
    if (batches_.empty()) {
      return false;
    }
    std::swap(batches_[random_() % batches_.size()], batches_.back());
    const Batch batch = std::move(batches_.back());
    batches_.pop_back();
    PageMask missing = 0;
    for (size_t i = 0; i < batch.pages.size(); ++i) {
      if (batch.target == nullptr) {
        const std::byte* page = &batch.written[i * kPageSize];
        pages_[batch.pages[i]].assign(page, page + kPageSize);
      } else if (lost.contains(batch.pages[i])) {
        missing |= PageMask{1} << i;
      } else {
        std::ranges::copy(pages_.at(batch.pages[i]), batch.target + i * kPageSize);
      }
    }
    batch.done->complete(missing);
    return true;
  }

  size_t batches() const { return batches_.size(); }

  bool out_of_room = false;
  std::set<PageNumber> lost;

 private:
  static constexpr size_t kQueueLength = 5;

  struct Batch {
    std::vector<PageNumber> pages;
    std::vector<std::byte> written;
    std::byte* target;
    Completion* done;
  };

  bool in_flight(PageNumber page, bool writes_only) const {
    return std::ranges::any_of(batches_, [&](const Batch& batch) {
      return (batch.target == nullptr || !writes_only) && std::ranges::count(batch.pages, page) > 0;
    });
  }

  std::mt19937 random_{1};
  std::vector<Batch> batches_;
  std::map<PageNumber, std::vector<std::byte>> pages_;
};

}  // namespace spillway::block
