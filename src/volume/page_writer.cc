#include <algorithm>

#include "volume/page_outs.h"

namespace spillway {

// Seals into a buffer of its own, which it then trades for a new batch's empty one.
class PageOuts::Writer final : public PageWriter {
 public:
  explicit Writer(PageOuts& page_outs)
      : page_outs_(page_outs),
        page_size_(page_outs.context_.options.page_size),
        sealer_(page_outs.sealer_.sibling()),
        sealed_(kMaxBatchPages * page_size_) {}

  void prepare(std::span<const PageNumber> pages, const std::byte* data) override {
    CHECK(pages.size() <= kMaxBatchPages);
    pages_.clear();
    for (const PageNumber page : pages) {
      const size_t at = pages_.size() * page_size_;
      pages_.push_back({page, sealer_.seal(page, data + at, sealed_.data() + at)});
    }
  }

  bool submit(Completion& done) override {
    Batch* const batch = page_outs_.admit(pages_.size(), done);
    if (batch == nullptr) {
      return false;
    }
    if (batch->count == 0) {
      std::swap(batch->sealed, sealed_);
    } else {
      std::copy_n(sealed_.data(), pages_.size() * page_size_,
                  batch->sealed.data() + batch->count * page_size_);
    }
    for (const Page& page : pages_) {
      batch->add(page);
    }
    pages_.clear();
    return true;
  }

 private:
  PageOuts& page_outs_;
  const size_t page_size_;
  Sealer sealer_;
  Buffer sealed_;
  std::vector<Page> pages_;
};

std::unique_ptr<PageWriter> PageOuts::new_writer() {
  return std::make_unique<Writer>(*this);
}

}  // namespace spillway
