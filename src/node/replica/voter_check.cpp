#include "node/replica/voter_check.h"

#include "base/error.h"
#include "replication/model/messages.h"

namespace seawall {
namespace {

bool is_voter_in_image(ByteView first_record, NodeId id) {
  try {
    const replication::Message message = replication::decode_message(first_record);
    const auto* start = std::get_if<replication::SnapshotStart>(&message);
    return start != nullptr && start->state.roster.get_nodes(replication::NodeKind::kVoter).test(id);
  } catch (const DecodeError&) {
    return false;  // A voter could not restore this image either.
  }
}

}  // namespace

void check_voter_flag(const WorkerContext& context, const DiskStore& disk) {
  const NodeConfig& node = context.get_node();
  if (node.is_voter) return;
  bool was_voter = false;
  const bool is_readable = disk.read_image([&](ByteView record) {
    was_voter = is_voter_in_image(record, node.id);
    return false;
  });
  const std::filesystem::path image_path = context.get_directory().get_data_directory(node.name) / "image";
  // A failed disk on which no image is visible must not stop a node without a vote.
  if (std::error_code error; !is_readable && std::filesystem::exists(image_path, error)) {
    throw Error(
        "{} does not vote, but has the unreadable image {}, which only a voter writes. Set `voter = true` again, or "
        "remove the image",
        node.name, image_path.string());
  }
  if (!was_voter) return;
  throw Error(
      "{}: {} does not vote, but it wrote {} as a voter, and starting could lose that image's sessions. Set `voter = "
      "true` again. If the node was removed and added again without a vote, remove the image",
      context.get_directory().get_config_path().string(), node.name, image_path.string());
}

}  // namespace seawall
