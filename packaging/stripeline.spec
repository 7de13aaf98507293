# For packaging/build-rpm, which lays the files out, stripped and compressed, and names the version.
%global debug_package %{nil}
%global __os_install_post %{nil}
%global _build_id_links none

Name: stripeline
Version: %{built_version}
Release: 1%{?dist}
Summary: Parallel file system for checkpoints
License: Apache-2.0
Recommends: fuse3

%description
The storage server, metadata node, FUSE mount, preload library and C API.
Installing it starts nothing: see /usr/share/doc/stripeline/docs/INSTALL.md.

%install
cp -a "%{staged}/." "%{buildroot}"

%files
%dir /etc/stripeline
%config(noreplace) /etc/stripeline/stripeline.toml
/usr/bin/stripeline
/usr/sbin/*
/usr/include/stripeline.h
/usr/lib/stripeline
/usr/lib/sysctl.d/60-stripeline.conf
/usr/lib/systemd/system/*
/usr/lib64/libstripeline.so
/usr/lib64/pkgconfig/stripeline.pc
/usr/share/bash-completion/completions/*
/usr/share/fish/*/*
/usr/share/zsh/*/*
%doc /usr/share/doc/stripeline
%doc /usr/share/man/man1/*
