#include "sweep/bpf_program.h"

#include <bpf/bpf.h>
#include <sys/mman.h>

namespace spillway::sweep {

Result<BpfBuffer> BpfBuffer::create(size_t size) {
  bpf_map_create_opts options{};
  options.sz = sizeof options;
  options.map_flags = BPF_F_MMAPABLE;
  BpfBuffer buffer;
  buffer.map_.reset(
      ::bpf_map_create(BPF_MAP_TYPE_ARRAY, "spillway_sweep", sizeof(uint32_t), size, 1, &options));
  if (!buffer.map_) {
    return errno_failure("creating a BPF map");
  }
  void* memory = ::mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_SHARED, buffer.fd(), 0);
  if (memory == MAP_FAILED) {
    return errno_failure("mapping a BPF map");
  }
  buffer.memory_.reset(memory, [size](void* mapped) { ::munmap(mapped, size); });
  return buffer;
}

BpfAssembler& BpfAssembler::add(int code, uint8_t target, uint8_t source, int16_t offset,
                                int32_t constant) {
  code_.push_back({static_cast<uint8_t>(code), target, source, offset, constant});
  return *this;
}

BpfAssembler& BpfAssembler::with_constant(uint8_t operation, uint8_t target, int32_t constant) {
  return add(BPF_ALU64 | operation | BPF_K, target, 0, 0, constant);
}

BpfAssembler& BpfAssembler::with_register(uint8_t operation, uint8_t target, uint8_t source) {
  return add(BPF_ALU64 | operation | BPF_X, target, source, 0, 0);
}

BpfAssembler& BpfAssembler::point_into_buffer(uint8_t target, int32_t offset) {
  return add(BPF_LD | BPF_DW, target, BPF_PSEUDO_MAP_VALUE, 0, buffer_).add(0, 0, 0, 0, offset);
}

BpfAssembler& BpfAssembler::load(uint8_t target, uint8_t pointer, int16_t offset) {
  return add(BPF_LDX | BPF_MEM | BPF_DW, target, pointer, offset, 0);
}

BpfAssembler& BpfAssembler::store(uint8_t pointer, int16_t offset, uint8_t source) {
  return add(BPF_STX | BPF_MEM | BPF_DW, pointer, source, offset, 0);
}

BpfAssembler& BpfAssembler::call(bpf_func_id helper) {
  return add(BPF_JMP | BPF_CALL, 0, 0, 0, helper);
}

Result<Fd> BpfAssembler::load_callable() {
  return finish(BPF_PROG_TYPE_SYSCALL, {}, 0);
}

Result<Fd> BpfAssembler::load_for_entry_of(uint32_t function_btf_id) {
  return finish(BPF_PROG_TYPE_TRACING, BPF_TRACE_FENTRY, function_btf_id);
}

Result<Fd> BpfAssembler::finish(bpf_prog_type type, bpf_attach_type attach_type, uint32_t btf_id) {
  // The kernel lets only a program whose licence is compatible with its own read its memory.
  constexpr const char* kLicence = "Dual MIT/GPL";
  add(BPF_JMP | BPF_EXIT, 0, 0, 0, 0);
  bpf_prog_load_opts options{};
  options.sz = sizeof options;
  options.expected_attach_type = attach_type;
  options.attach_btf_id = btf_id;
  options.prog_flags = type == BPF_PROG_TYPE_SYSCALL ? BPF_F_SLEEPABLE : 0;
  Fd program(
      ::bpf_prog_load(type, "spillway_sweep", kLicence, code_.data(), code_.size(), &options));
  if (!program) {
    return errno_failure("loading a BPF program");
  }
  return program;
}

Status run_bpf_program(const Fd& program, std::string_view purpose) {
  bpf_test_run_opts options{};
  options.sz = sizeof options;
  if (::bpf_prog_test_run_opts(program.get(), &options) != 0) {
    return errno_failure("running a BPF program");
  }
  if (options.retval != 0) {
    return error_from_errno(-static_cast<int>(options.retval), purpose);
  }
  return {};
}

}  // namespace spillway::sweep
