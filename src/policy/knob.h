#pragma once
#include <cstdlib>
#define KNOB(name, usual) ([] { static const double v = std::getenv("SPW_" name) ? std::atof(std::getenv("SPW_" name)) : (usual); return v; }())
#include <atomic>
inline std::atomic<long> XX[16];
#include <chrono>
#include <cstdio>
#include <vector>
struct Ev { float t; int kind; unsigned long at; };
inline std::vector<Ev> EVS(KNOB("TRACE", 0) ? 4000000 : 0);
inline std::atomic<size_t> NEV;
inline void ev(int kind, unsigned long at) {
  if (EVS.empty()) return;
  static auto t0 = std::chrono::steady_clock::now();
  if (size_t n = NEV++; n < EVS.size()) EVS[n] = {std::chrono::duration<float>(std::chrono::steady_clock::now() - t0).count(), kind, at};
}
inline void dump_ev() { if (EVS.empty()) return; FILE* f = fopen("/tmp/trace.bin", "w"); fwrite(EVS.data(), sizeof(Ev), std::min<size_t>(NEV, EVS.size()), f); fclose(f); }
