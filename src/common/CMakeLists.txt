# baton_common starts no threads and is safe to link into PostgreSQL modules.
baton_add_library(common DEPENDS absl::status absl::statusor absl::strings absl::btree absl::flat_hash_map
                  absl::flat_hash_set absl::cleanup absl::cord absl::synchronization absl::time fmt::fmt OpenSSL::Crypto
                  PkgConfig::isal PkgConfig::zstd baton_protocol)
