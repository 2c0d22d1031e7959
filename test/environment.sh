# Sourced by the tests that install programs from conda-forge.
readonly cache_directory=${STRIPESEAL_CACHE_DIRECTORY:-${XDG_CACHE_HOME:-$HOME/.cache}/stripeseal}

# install_environment NAME PACKAGE... sets environment_path. A changed package list gets a new path.
install_environment() {
  local name=$1 list_checksum
  shift
  list_checksum=$(cksum <<<"$*")
  environment_path=$cache_directory/$name-${list_checksum%% *}
  mkdir -p "$cache_directory"
  # Concurrent tests share the environments and micromamba's package cache.
  {
    flock 9
    if [[ ! -e $environment_path/.installed ]]; then
      rm -rf "$environment_path"
      micromamba create --quiet --yes --prefix "$environment_path" --channel conda-forge "$@"
      touch "$environment_path/.installed"
    fi
  } 9>"$cache_directory/install.lock"
}
