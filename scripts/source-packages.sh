#!/usr/bin/env bash
# Sourced by the scripts that compile Debian's source packages themselves.

# The arguments are options of apt-get.
list_debian_sources() {
  # shellcheck disable=SC2016  # apt expands the fields.
  apt-get "$@" indextargets --format 'deb-src $(REPO_URI) $(RELEASE) main' 'Origin: Debian' | sort -u
}

# Unpacks source packages into the current directory, with private package lists and without the host's hooks, so that
# the host stays as it is. NAME/trixie selects Debian 13's version.
unpack_source_packages() {
  mkdir -p lists/partial
  printf '#clear APT::Update::%s;\n' Pre-Invoke Post-Invoke Post-Invoke-Success >apt.conf
  local apt_options=(-qq -c "$PWD/apt.conf" -o "Dir::State::Lists=$PWD/lists" -o "Dir::Cache=$PWD")
  list_debian_sources >host.list
  if [[ ! -s host.list ]]; then # The host has no package lists, as in most containers.
    apt-get "${apt_options[@]}" update
    list_debian_sources "${apt_options[@]}" >host.list
  fi
  { cat host.list; [[ $* != */trixie* ]] || sed -n 's/ bookworm / trixie /p' host.list; } >sources.list
  apt_options+=(-o "Dir::Etc::SourceList=$PWD/sources.list" -o Dir::Etc::SourceParts=-)
  apt-get "${apt_options[@]}" update
  apt-get "${apt_options[@]}" source "$@" >/dev/null
}
