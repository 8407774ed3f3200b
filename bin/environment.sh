# Sourced by the launchers and scripts, which set $root to the checkout or the unpacked distribution.

# scripts/setup installs into .tools. Debian leaves sbin, which holds ip, out of a user's PATH.
export PATH=$root/.tools/postgresql/bin:$PATH:$root/.tools/maven/bin:/usr/sbin:/sbin

# Prints the home directory of the first JDK of version 25 or later. Fails if there is none.
find_java_home() {
  local candidate version path_java
  path_java=$(readlink -f "$(command -v java)" 2>/dev/null || true)
  for candidate in "${JAVA_HOME:-}" "${path_java%/bin/java}" "$root/.tools/jdk/lib/jvm" \
    /usr/lib/jvm/* /opt/java/* "${HOME:-}"/.sdkman/candidates/java/*; do
    [[ -x $candidate/bin/java && -r $candidate/release ]] || continue
    version=$(sed -n 's/^JAVA_VERSION="\([0-9]*\).*/\1/p' "$candidate/release")
    if ((${version:-0} >= 25)); then
      echo "$candidate"
      return
    fi
  done
  echo "No JDK 25 or later in JAVA_HOME, PATH or /usr/lib/jvm. Install one or set JAVA_HOME." >&2
  return 1
}
