#include "cli/commands.h"
#include "protocol/blob.pb.h"

namespace baton::cli {

void add_blob_commands(CLI::App& app, CommandLine& command_line) {
  const auto request = std::make_shared<proto::SetBlobFaultsRequest>();
  CLI::App* fault = command_line.add_cluster_command(
      add_group(app, "blob", "Control the local blob service"), "fault", "Inject faults until --clear",
      [request](ClusterClient& cluster) {
        return cluster.call_role<proto::Empty>("blob", *request, 10s).status();
      });
  fault->require_option(1, 0);
  fault->add_option_function<uint32_t>(
      "--latency-ms", [request](uint32_t value) { request->set_latency_ms(value); },
      "Delay of every request");
  fault
      ->add_option_function<double>(
          "--error-rate", [request](double value) { request->set_error_rate(value); },
          "Fraction of requests that fail")
      ->check(CLI::Range(0.0, 1.0));
  fault
      ->add_option_function<double>(
          "--lost-response-rate", [request](double value) { request->set_lost_response_rate(value); },
          "Fraction of writes that take effect without a response")
      ->check(CLI::Range(0.0, 1.0));
  fault->add_option_function<uint32_t>(
      "--late-write-ms", [request](uint32_t value) { request->set_late_write_ms(value); },
      "Delay between a lost response and the effect of its write");
  fault
      ->add_option_function<double>(
          "--straggler-rate", [request](double value) { request->set_straggler_rate(value); },
          "Fraction of requests that take a further second")
      ->check(CLI::Range(0.0, 1.0));
  fault->add_flag_callback("--outage", [request] { request->set_outage(true); }, "Fail every request");
  fault->add_flag_callback("--clear", [request] { request->set_clear(true); }, "Remove all faults");
}

}  // namespace baton::cli
