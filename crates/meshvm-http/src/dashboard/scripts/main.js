import { storeToken } from "./api.js";
import { startClusterPanels } from "./cluster.js";
import { startJobDetails } from "./job-details.js";
import { startJobList } from "./job-list.js";
import { startTracePanel } from "./trace.js";
import { addSubmitListener } from "./widgets.js";

addSubmitListener("token-form", ({ token }) => storeToken(token));
startClusterPanels();
startJobList();
startJobDetails();
startTracePanel();
