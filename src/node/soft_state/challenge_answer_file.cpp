#include "node/soft_state/challenge_answer_file.h"

#include <spdlog/spdlog.h>

#include <filesystem>

#include "io/disk/disk_file_system.h"
#include "soft_state/messages.h"
#include "storage/data_directory.h"

namespace seawall {
namespace {

using storage::DataDirectory;
using storage::FileKind;

constexpr const char* kFileName = "hints";
constexpr std::chrono::seconds kFileAgeMax{10};

std::filesystem::path get_directory_path(const WorkerContext& context) {
  return context.get_directory().get_data_directory(context.get_node().name) / "admission";
}

void use_directory(const WorkerContext& context, const std::function<void(const DataDirectory&)>& callback) {
  const auto log_problem = [](const std::string& message) {
    spdlog::warn("{}; clients that are connecting may be challenged again", message);
  };
  try {
    DiskFileSystem file_system(get_directory_path(context));
    callback(DataDirectory(file_system, context.get_cluster().cluster_id, log_problem));
  } catch (const Error& error) {
    log_problem(error.what());
  }
}

}  // namespace

void store_challenge_answers(const WorkerContext& context, std::vector<Hint> answers) {
  if (answers.empty()) return;
  const Bytes record = soft_state::encode_message(soft_state::HintList{std::move(answers)});
  use_directory(context,
                [&](const DataDirectory& directory) { directory.replace_file(kFileName, FileKind::kHints, {record}); });
}

std::vector<Hint> load_challenge_answers(const WorkerContext& context) {
  std::error_code error;
  const auto write_time = std::filesystem::last_write_time(get_directory_path(context) / kFileName, error);
  if (error) return {};
  std::vector<Hint> answers;
  use_directory(context, [&](const DataDirectory& directory) {
    if (std::chrono::file_clock::now() - write_time <= kFileAgeMax) {
      directory.read_file(kFileName, FileKind::kHints, [&](storage::RecordReader& records) {
        soft_state::Message message = soft_state::decode_message(records.read_required_record());
        if (auto* list = std::get_if<soft_state::HintList>(&message)) answers = std::move(list->hints);
      });
    }
    directory.discard_file(kFileName);
  });
  return answers;
}

}  // namespace seawall
