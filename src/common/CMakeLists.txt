# baton_common is safe to link into PostgreSQL modules: after use_hosts_file it starts no threads.
baton_add_library(common DEPENDS absl::status absl::statusor absl::strings absl::btree absl::flat_hash_map
                  absl::flat_hash_set absl::cleanup absl::cord absl::synchronization absl::time fmt::fmt OpenSSL::Crypto
                  PkgConfig::isal PkgConfig::zstd baton_protocol)
set_source_files_properties(program_version.cc PROPERTIES COMPILE_DEFINITIONS
                            "BATON_VERSION=\"${PROJECT_VERSION}\";BATON_FEATURE_LEVEL=${BATON_FEATURE_LEVEL}")
