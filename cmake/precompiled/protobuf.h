#include "plain.h"

#include <absl/container/btree_set.h>
#include <google/protobuf/extension_set.h>
#include <google/protobuf/generated_message_reflection.h>
#include <google/protobuf/generated_message_tctable_decl.h>
#include <google/protobuf/message.h>
#include <spdlog/spdlog.h>

#include <random>
