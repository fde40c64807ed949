#include "donor/donor.h"
