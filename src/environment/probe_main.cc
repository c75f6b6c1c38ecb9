// Usage: baton_probe INSTALLATION. Reads a proto::Requirements from standard input, and writes one with the
// resources that this machine has, and their fingerprints, to standard output.

#include <unistd.h>

#include "environment/fingerprint.h"

int main(int argument_count, char** arguments) {
  namespace environment = baton::environment;
  baton::proto::Requirements request;
  if (argument_count != 2 || !request.ParseFromFileDescriptor(STDIN_FILENO)) return 2;
  baton::proto::Requirements reply;
  for (const baton::proto::Requirement& entry : request.entries()) {
    const environment::Resource resource = environment::get_resource(entry);
    if (const auto fingerprint = environment::compute_fingerprint(arguments[1], resource))
      *reply.add_entries() = environment::make_requirement(resource, *fingerprint);
  }
  // This field is serialized last, and so shows that the reply is complete.
  reply.set_is_initialized(true);
  return reply.SerializeToFileDescriptor(STDOUT_FILENO) ? 0 : 1;
}
