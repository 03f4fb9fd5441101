#include "protobuf.h"

#include <gmock/gmock.h>
