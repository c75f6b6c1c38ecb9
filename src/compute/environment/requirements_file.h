#pragma once

#include "environment/requirements.h"

// A primary keeps wal::kRequirementsFile in its data directory equal to the last version in its WAL.

namespace baton::compute {

environment::Fingerprint compute_local_fingerprint(const environment::Resource& resource);

/// Applies `modify`, which must not raise an error, to the file. Logs the result if it differs, without a
/// flush. Call it in a transaction. Can raise an error.
void update_requirements_file(absl::FunctionRef<void(proto::Requirements&)> modify);

/// Makes a replica exit at a logged requirement that its machine does not meet, and so before the commit
/// of the object that has it.
void init_requirement_replay();

}  // namespace baton::compute
