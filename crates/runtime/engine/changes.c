/* Finds the app's own variables that the draft in place has changed, for `hence dev`. No guarantee rests on it. */

/* How far into plain objects a change is looked for, and into how large ones. */
#define MAX_SEARCH_DEPTH 3
#define MAX_SEARCHED_PROPERTIES 32

/* Instances of classes are left out, as a package's may well fill themselves in on first use. */
static bool is_changed_data(JSContext *ctx, JSValueConst value, int depth) {
    JSObject *object = JS_VALUE_GET_OBJ(value);
    if (!JS_IsObject(value) || !IS_SEALED(object))
        return false;
    int class = object->class_id;
    JSObject *prototype = object->shape->proto;
    bool is_plain = class == JS_CLASS_OBJECT && (!prototype || is_object(ctx->class_proto[class], prototype));
    if (!is_plain && class != JS_CLASS_ARRAY && (class < JS_CLASS_MAP || class > JS_CLASS_WEAKSET))
        return false;
    if (!IS_GUARDED(object) || !IS_INSIDE_GUARDED(object))
        return true;
    if (!is_plain || depth == MAX_SEARCH_DEPTH || object->shape->prop_count > MAX_SEARCHED_PROPERTIES)
        return false;
    for (int index = 0; index < object->shape->prop_count; index++) {
        bool is_value = !(get_shape_prop(object->shape)[index].flags & JS_PROP_TMASK);
        if (is_value && is_changed_data(ctx, object->prop[index].u.value, depth + 1))
            return true;
    }
    return false;
}

/* An array that has each one's name and then its module's. A module that this call ran itself is left out. */
JSValue hence_changed_variables(JSContext *ctx) {
    JSValue found = JS_NewArray(ctx);
    struct list_head *link;
    list_for_each(link, &ctx->loaded_modules) {
        JSModuleDef *module = list_entry(link, JSModuleDef, link);
        JSFunctionBytecode *code = JS_GetFunctionBytecode(module->func_obj);
        if (!JS_IsObject(found) || !module->is_guarded || !code || file_contains(ctx, code, "node_modules/"))
            continue;
        for (int index = 0; index < code->closure_var_count; index++) {
            JSVarRef *variable = JS_VALUE_GET_OBJ(module->func_obj)->u.func.var_refs[index];
            JSClosureVar *declared = &code->closure_var[index];
            if (declared->closure_type == JS_CLOSURE_MODULE_DECL &&
                (!IS_GUARDED(variable) || is_changed_data(ctx, *variable->pvalue, 1))) {
                add_fast_array_element(ctx, JS_VALUE_GET_OBJ(found), JS_AtomToString(ctx, declared->var_name), 0);
                add_fast_array_element(ctx, JS_VALUE_GET_OBJ(found), JS_AtomToString(ctx, module->module_name), 0);
            }
        }
    }
    return found;
}

uint32_t hence_count_changes(JSContext *ctx) {
    return ctx->rt->extras.draft.count;
}
