#!/usr/bin/env bash
# Sourced by .ci/run. All that the checks need from a registry is fetched before the first starts.
: "${cache:?}"

# fetch_once NAME COMMAND...: runs the command in a folder that then becomes $cache/NAME.
fetch_once() {
  [[ ! -d $cache/$1 ]] || return 0
  rm -rf "$cache/$1.partial"
  mkdir -p "$cache/$1.partial/lists/partial"
  (cd "$cache/$1.partial" && "${@:2}")
  mv "$cache/$1.partial" "$cache/$1"
}

# from_debian deb|deb-src ARGUMENT...: apt-get with lists of its own, so that it needs no root.
from_debian() {
  echo "$1 http://deb.debian.org/debian bookworm main" >sources.list
  local apt=(apt-get -qq -o "Dir::Etc::SourceList=$PWD/sources.list" -o Dir::Etc::SourceParts=-
    -o "Dir::State::Lists=$PWD/lists" -o "Dir::Cache=$PWD" -o "APT::Sandbox::User=$(id -un)")
  "${apt[@]}" update && "${apt[@]}" "${@:2}"
}

# It is only unpacked, since installing it would start a server.
unpack_prometheus() { from_debian deb download prometheus && dpkg-deb -x prometheus_*.deb .; }

fetch_everything() {
  local tools
  mapfile -t tools < <(grep -hv '^#' .ci/packages.txt tests/packages.txt)
  scripts/install-packages "${tools[@]}"
  fetch_once prometheus unpack_prometheus
  ln -sfn "$cache/prometheus" build-promtool
  fetch_once zeromq from_debian deb-src source zeromq3
  scripts/static-libraries "$(dpkg --print-architecture)" >/dev/null
  tests/bcoin/run-node build/bcoin # Which fills npm's own cache for the other builds.
}
