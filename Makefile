# The ways in. CMake does the building; each target first installs the packages that it lacks.

PYTHON := /usr/bin/python3
INSTALL := scripts/install-packages
IMAGE := localhost/spillway:latest
export PYTHONPATH := $(CURDIR)/tests:$(CURDIR)

.PHONY: all test test-swap test-repeats test-long test-planted test-sanitized lint fuzz deb image \
	test-package test-kubernetes audit promises demo bench bench-bulk bench-faults bench-crowd bench-device bench-disks \
	bench-disk-costs bench-block bench-loans bench-storms sim-chaos sim-fleet format clean

all:
	@$(INSTALL) build
	@test -f build/build.ninja || cmake -S . -B build -G Ninja
	@ninja -C build spillway

test:
	@$(INSTALL) build workloads test
	@scripts/run-tests plain

test-swap:
	@$(INSTALL) build workloads test
	@scripts/run-tests swap

test-repeats:
	@$(INSTALL) build workloads test
	@bench/engines/install
	@scripts/run-tests repeats

test-long:
	@$(INSTALL) build workloads test
	@scripts/run-tests long

test-planted:
	@$(INSTALL) build test
	@scripts/run-tests planted

test-sanitized:
	@$(INSTALL) build workloads test test-sanitized
	@scripts/run-tests sanitized

lint:
	@$(INSTALL) build lint
	@scripts/lint

fuzz:
	@$(INSTALL) build test test-sanitized fuzz
	@CC=clang CXX=clang++ cmake -S . -B build-fuzz -G Ninja --log-level=WARNING \
	  -DSPILLWAY_SANITIZE=address,undefined -DSPILLWAY_FUZZ=ON
	@ninja -C build-fuzz fuzzers planted_fuzzers
	@$(PYTHON) -m fuzz $(OPTIONS)

audit: all
	@$(INSTALL) workloads test
	@ninja -C build model puppet hazards
	@$(PYTHON) -m audit $(OPTIONS)

promises: all
	@$(INSTALL) test promises
	@$(PYTHON) -m promises $(OPTIONS)

deb:
	@$(INSTALL) build deb
	@scripts/build-package

image: deb
	@$(INSTALL) image
	@scripts/build-image build/deb/spillway_*.deb --tag $(IMAGE) $(OPTIONS)

test-kubernetes: all deb
	@$(INSTALL) image test test-kubernetes
	@ninja -C build puppet_static hazards_static count_faults
	@$(PYTHON) -m kubernetes $(OPTIONS)

test-package: all deb
	@$(INSTALL) test test-package
	@ninja -C build puppet_static hazards_static
	@$(PYTHON) -m package $(OPTIONS)

demo: all
	@$(INSTALL) demo
	@$(PYTHON) -m bench.demo

bench: all
	@$(INSTALL) workloads bench
	@bench/engines/install
	@$(PYTHON) -m bench.jobs --plot build/jobs.png $(OPTIONS)

bench-faults bench-crowd: bench-%: all
	@$(INSTALL) workloads bench
	@ninja -C build spillway_bench fault_timer
	@$(PYTHON) -m bench.$* $(OPTIONS)

bench-bulk: all
	@ninja -C build spillway_bench bulk_job
	@$(PYTHON) -m bench.bulk $(OPTIONS)

bench-loans: all
	@ninja -C build puppet
	@$(PYTHON) -m bench.loans $(OPTIONS)

bench-disks: all
	@$(INSTALL) workloads bench
	@$(PYTHON) -m bench.slow_disks $(OPTIONS)

bench-disk-costs: all
	@$(INSTALL) bench
	@$(PYTHON) -m bench.disk_costs $(OPTIONS)

bench-block bench-device bench-storms: bench-%: all
	@$(INSTALL) bench
	@ninja -C build spillway_bench
	@$(PYTHON) -m bench.$* $(OPTIONS)

sim-chaos sim-fleet: sim-%: all
	@ninja -C build spillway_sim
	@$(PYTHON) -m bench.$* $(OPTIONS)

format:
	git ls-files -co --exclude-standard '*.cc' '*.h' '*.c' | xargs clang-format -i

clean:
	rm -rf build build-*
