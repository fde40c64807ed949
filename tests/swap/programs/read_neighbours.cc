// read_neighbours DEVICE FIRST_PAGE
//
// Reads eight neighbouring pages as eight requests in one system call, which the kernel may merge.
// Prints a dot for each that arrived, and an X for each that failed.

#include <fcntl.h>
#include <linux/aio_abi.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <cstdio>
#include <string>

int main(int count, char** words) {
  constexpr size_t kPages = 8;
  constexpr size_t kPageSize = 4096;
  if (count != 3) {
    std::fputs("usage: read_neighbours DEVICE FIRST_PAGE\n", stderr);
    return 2;
  }
  const int device = ::open(words[1], O_RDONLY | O_DIRECT);
  alignas(kPageSize) static std::array<char, kPages * kPageSize> data;
  std::array<iocb, kPages> requests{};
  std::array<iocb*, kPages> list{};
  for (size_t page = 0; page < kPages; ++page) {
    iocb& request = *(list.at(page) = &requests.at(page));
    request.aio_data = page;
    request.aio_fildes = device;
    request.aio_buf = reinterpret_cast<uintptr_t>(&data.at(page * kPageSize));
    request.aio_nbytes = kPageSize;
    request.aio_offset = static_cast<int64_t>((std::stoull(words[2]) + page) * kPageSize);
  }
  aio_context_t context = 0;
  std::array<io_event, kPages> events{};
  if (::syscall(SYS_io_setup, kPages, &context) != 0 ||
      ::syscall(SYS_io_submit, context, kPages, list.data()) != kPages ||
      ::syscall(SYS_io_getevents, context, kPages, kPages, events.data(), nullptr) != kPages) {
    std::perror(words[1]);
    return 1;
  }
  std::string outcomes(kPages, 'X');
  for (const io_event& event : events) {
    outcomes.at(event.data) = event.res == kPageSize ? '.' : 'X';
  }
  std::puts(outcomes.c_str());
}
