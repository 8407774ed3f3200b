VERSION := $(shell sed -n 's|^  <version>\(.*\)</version>|\1|p' pom.xml)
DIST_NAME := crosswind-$(VERSION)
DIST_DIRECTORY := dist/$(DIST_NAME)

.PHONY: build demo test test-quick test-intermittent test-build format dist setup clean

build: setup
	scripts/mvn --quiet --threads 2 package -Dmaven.test.skip

demo: build
	bin/crosswind-testbed demo

test: test-build
	scripts/run-tests

test-quick: setup
	scripts/run-quick-tests

test-intermittent: test-build
	scripts/run-intermittent-tests

# Maven does not recompile when only the profile changes, and the linters run in the compiler.
# Running one test also downloads Surefire's dependencies, which concurrent Mavens cannot do safely.
test-build:
	scripts/setup --tests
	rm -rf */target/maven-status
	scripts/mvn --threads 2 -Plint spotless:check package -Dtest=ArchitectureTest

format: setup
	scripts/mvn --quiet spotless:apply

dist: setup
	rm -rf server/target/lib $(DIST_DIRECTORY)
	scripts/mvn --quiet --projects server --also-make package -Dmaven.test.skip
	mkdir -p $(DIST_DIRECTORY)/bin
	cp bin/crosswind bin/environment.sh $(DIST_DIRECTORY)/bin
	cp -r server/target/crosswind-server.jar server/target/lib packaging $(wildcard README.md CHANGELOG.md docs journal) $(DIST_DIRECTORY)
	tar --create --gzip --owner=0 --group=0 --file $(DIST_DIRECTORY).tar.gz --directory dist $(DIST_NAME)
	rm -r $(DIST_DIRECTORY)

setup:
	@scripts/setup

clean:
	rm -rf dist target */target
