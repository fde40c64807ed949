#include "block/nbd_netlink.h"

#include <linux/nbd-netlink.h>
#include <linux/nbd.h>
#include <netlink/genl/ctrl.h>
#include <netlink/genl/genl.h>

#include <functional>
#include <memory>

#include "base/size.h"

namespace spillway::block {
namespace {

// The driver has no word for "never": zero means that requests fail at once.
constexpr uint64_t kSecondsInACentury = uint64_t{100} * 365 * 24 * 60 * 60;

// A message has a page of room, so `add_attributes` cannot run out.
Status command_nbd(uint8_t command, const char* verb, uint32_t number,
                   const std::function<void(nl_msg*)>& add_attributes) {
  const std::unique_ptr<nl_sock, void (*)(nl_sock*)> socket(nl_socket_alloc(), nl_socket_free);
  const std::unique_ptr<nl_msg, void (*)(nl_msg*)> message(nlmsg_alloc(), nlmsg_free);
  CHECK(socket && message);
  const auto checked = [&](int result) -> Result<int> {
    if (result < 0) {
      return Error{result == -NLE_BUSY ? EBUSY : 0,
                   fmt::format("{} /dev/nbd{}: {}", verb, number, nl_geterror(result))};
    }
    return result;
  };
  TRY(checked(genl_connect(socket.get())));
  const int family = genl_ctrl_resolve(socket.get(), NBD_GENL_FAMILY_NAME);
  if (family == -NLE_OBJ_NOTFOUND) {
    return failure("the kernel has no such driver");
  }
  TRY(checked(family));
  genlmsg_put(message.get(), NL_AUTO_PORT, NL_AUTO_SEQ, family, 0, 0, command, NBD_GENL_VERSION);
  nla_put_u32(message.get(), NBD_ATTR_INDEX, number);
  add_attributes(message.get());
  TRY(checked(nl_send_auto(socket.get(), message.get())));
  TRY(checked(nl_wait_for_ack(socket.get())));
  return {};
}

void add_backend_and_socket(nl_msg* message, const std::string& backend, const Fd& socket) {
  nla_put_string(message, NBD_ATTR_BACKEND_IDENTIFIER, backend.c_str());
  nlattr* const list = nla_nest_start(message, NBD_ATTR_SOCKETS);
  nlattr* const item = nla_nest_start(message, NBD_SOCK_ITEM);
  nla_put_u32(message, NBD_SOCK_FD, socket.get());
  nla_nest_end(message, item);
  nla_nest_end(message, list);
}

}  // namespace

// With NBD_ATTR_TIMEOUT, the kernel would cut off a live server that keeps a request waiting.
Status connect_nbd(uint32_t number, const std::string& backend, const Fd& socket) {
  return command_nbd(NBD_CMD_CONNECT, "connect", number, [&](nl_msg* message) {
    nla_put_u64(message, NBD_ATTR_SIZE_BYTES, 0);
    nla_put_u64(message, NBD_ATTR_BLOCK_SIZE_BYTES, kPageSize);
    nla_put_u64(message, NBD_ATTR_SERVER_FLAGS, NBD_FLAG_HAS_FLAGS | NBD_FLAG_SEND_TRIM);
    nla_put_u64(message, NBD_ATTR_CLIENT_FLAGS, NBD_CFLAG_DESTROY_ON_DISCONNECT);
    nla_put_u64(message, NBD_ATTR_DEAD_CONN_TIMEOUT, kSecondsInACentury);
    add_backend_and_socket(message, backend, socket);
  });
}

Status reconnect_nbd(uint32_t number, const std::string& backend, const Fd& socket) {
  return command_nbd(NBD_CMD_RECONFIGURE, "reconnect", number,
                     [&](nl_msg* message) { add_backend_and_socket(message, backend, socket); });
}

Status resize_nbd(uint32_t number, const std::string& backend, uint64_t size) {
  return command_nbd(NBD_CMD_RECONFIGURE, "resize", number, [&](nl_msg* message) {
    nla_put_string(message, NBD_ATTR_BACKEND_IDENTIFIER, backend.c_str());
    nla_put_u64(message, NBD_ATTR_SIZE_BYTES, size);
  });
}

Status disconnect_nbd(uint32_t number) {
  return command_nbd(NBD_CMD_DISCONNECT, "disconnect", number, [](nl_msg*) {});
}

}  // namespace spillway::block
