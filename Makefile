VERSION := $(shell sed -n 's|^  <version>\(.*\)</version>|\1|p' pom.xml)
DIST_NAME := crosswind-$(VERSION)
DIST_DIRECTORY := dist/$(DIST_NAME)

# One test JVM, with its servers, for every 4 cores and 10 GiB of memory; from 1 to 6.
TEST_FORK_COUNT ?= $(shell awk -v cores=$$(nproc) \
  '/^MemTotal/ { count = int(cores / 4); by_memory = int($$2 / 10485760); if (by_memory < count) count = by_memory; \
    print (count < 1 ? 1 : count > 6 ? 6 : count) }' /proc/meminfo)

.PHONY: build demo test format dist setup clean

build: setup
	scripts/mvn --quiet --threads 2 package -Dmaven.test.skip

demo: build
	bin/crosswind-testbed demo

# Maven does not recompile when only the profile changes, and the linters run in the compiler.
test:
	scripts/setup --tests
	rm -rf */target/maven-status
	scripts/mvn spotless:check -Plint verify -DforkCount=$(TEST_FORK_COUNT)

format: setup
	scripts/mvn --quiet spotless:apply

dist: setup
	rm -rf server/target/lib $(DIST_DIRECTORY)
	scripts/mvn --quiet --projects server --also-make package -Dmaven.test.skip
	mkdir -p $(DIST_DIRECTORY)/bin
	cp bin/crosswind bin/environment.sh $(DIST_DIRECTORY)/bin
	cp -r server/target/crosswind-server.jar server/target/lib packaging $(wildcard README.md CHANGELOG.md docs) $(DIST_DIRECTORY)
	tar --create --gzip --owner=0 --group=0 --file $(DIST_DIRECTORY).tar.gz --directory dist $(DIST_NAME)
	rm -r $(DIST_DIRECTORY)

setup:
	@scripts/setup

clean:
	rm -rf dist target */target
