#pragma once

#include "base/directory.h"
#include "catalog/catalog.h"

// Copies and votes are spread over hosts. Two addresses of one machine would pass for two, but share a
// kernel.
namespace corrow {

// Empty on a loopback address. That cluster is a trial, whose nodes only stand for machines.
std::string kernel_boot_id(const std::string& host);

// Records at "boot/ID" which host has that kernel. Throws kInput if a node of another host has it already.
void claim_kernel(Catalog& catalog, const std::string& boot_id, const NodeAddress& self);

}  // namespace corrow
