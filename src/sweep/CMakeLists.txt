find_library(BPF bpf REQUIRED)
spillway_library(sweep spillway_os ${BPF})
