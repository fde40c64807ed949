#pragma once

#include <cstddef>
#include <cstdlib>
#include <memory>
#include <span>
#include <type_traits>
#include <utility>

#include "base/check.h"
#include "base/size.h"

namespace spillway {

using Bytes = std::span<const std::byte>;
using MutableBytes = std::span<std::byte>;

// A type without padding or pointers, whose bytes can therefore be sent, signed or hashed.
template <typename T>
concept Plain = std::has_unique_object_representations_v<T>;

template <Plain T>
Bytes bytes_of(const T& value) {
  return std::as_bytes(std::span(&value, 1));
}

template <Plain T>
MutableBytes mutable_bytes_of(T& value) {
  return std::as_writable_bytes(std::span(&value, 1));
}

// Owns bytes that start out uninitialised, so they cost no memory until they are written. Whole
// pages are aligned for direct I/O.
class Buffer {
 public:
  Buffer() = default;
  explicit Buffer(size_t size)
      : data_(static_cast<std::byte*>(size % kPageSize == 0 ? std::aligned_alloc(kPageSize, size)
                                                            : std::malloc(size))),
        size_(size) {
    CHECK(data_ != nullptr);
  }

  explicit operator bool() const { return data_ != nullptr; }
  std::byte* data() const { return data_.get(); }
  size_t size() const { return data_ ? size_ : 0; }
  MutableBytes bytes() const { return {data(), size()}; }

 private:
  struct Free {
    void operator()(std::byte* data) const { std::free(data); }
  };

  std::unique_ptr<std::byte, Free> data_;
  size_t size_ = 0;
};

}  // namespace spillway
